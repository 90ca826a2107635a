# An extension could add a page through a read-only endpoint

**Found by** reading, during the fix for bug 2303. The case then showed it for seven calls.

**Symptom.** A C function that was called through `reads` grew a table, without an error.

**Cause.** The wrappers of imports forwarded only six register arguments, so `ExtendBufferedRel` could not be wrapped. `P_NEW` and the
storage manager's calls were not checked either.

**Fix.** A second kind of wrapper only checks a call, and then jumps to the function with its registers and stack unchanged. It refuses
the calls that extend, write or truncate a relation, or that insert into a heap or an index. We rejected forwarding three more words from the
stack, because a callee may overwrite them, and most callers have not reserved them.

**Limit.** The list names exported functions. C code can still write through an access method's function pointers, or to a file.

**Cost.** One more call for each `ReadBuffer` of an extension in a read-only session. Not timed.

**Test.** `extension_cannot_add_page_through_read_only_endpoint`.
