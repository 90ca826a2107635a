# A token read server files through a function of a role with file access

**Found by** a model-run attempt to break the fix of bug 802.

**Symptom.** A member of `pg_read_server_files` owned a `SECURITY DEFINER` function that wrote to an ordinary role's table. The
token's trigger on that table read a file.

**Cause.** `branch_owner` did not inherit from such members, but the shim replaces only a superuser's identity.

**Fix.** A token's branch loses every option of the memberships in superusers and in the roles for files and programs.
We first deleted those memberships, but `branch_owner` could then act as their members, which an existing test forbids.

**Cost.** A loader that reads server files does not work on a token's branch.

**Test.** `function_of_role_with_file_access_gives_token_no_server_file`.
