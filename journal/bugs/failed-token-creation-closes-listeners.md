# A failed first `token create` closed every open listener

The command creates the table's file, and then appends to it. On a full pool only the first step succeeded, and listeners took the empty file for a table: anonymous clients got 401, and no token existed.

Removing the file after the failure would not help a killed command, or a listener that has seen the file already. Publishing it with its content makes it immutable if the root is a cache tree ([access-tokens.md](../cache/access-tokens.md)).
So an empty file now counts as no table, and the append is the only commit point. The test is `AuthorizerTest.FailedFirstCreationKeepsAnonymousAccess`.
