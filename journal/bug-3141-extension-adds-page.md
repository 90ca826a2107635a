# An extension could add a page through a read-only endpoint

**Found by** reading, during the fix for bug 2303. The case then showed it for seven calls.

**Symptom.** A C function that was called through `reads` grew a table, without an error.

**Cause.** The wrappers of imports forwarded only six register arguments, so `ExtendBufferedRel` could not be wrapped. `P_NEW` and the
storage manager's calls were not checked either.

**Fix.** A second kind of wrapper only checks a call, and then jumps to the function with its registers and stack unchanged. It refuses
the calls that extend, write or truncate a relation, or that insert into a heap or an index. We rejected forwarding three more words from the
stack, because a callee may overwrite them, and most callers have not reserved them.

**Limit.** The list names exported functions. C code can still write through an access method's function pointers, or to a file. Rows
that it inserts this way never commit, because the commit of any XID is refused. A non-transactional truncation does empty the table, if the
extension omits the `ACCESS EXCLUSIVE` lock that it requires. Calls inside the executable pass no import that the shim could wrap. Patching the
access methods' read-only tables of function pointers was not tried.

**Cost.** One more call for each `ReadBuffer` of an extension in a read-only session. Not timed.

**Tests.** `extension_cannot_add_page_through_read_only_endpoint` and `access_method_commits_no_row_through_read_only_endpoint`.
`access_method_truncates_no_table_through_read_only_endpoint` shows the open part, and is expected to fail.
