# A second restore on the surviving node left no admin token

Found by a tester, a model. A newer backup was restored on the storage node that had taken an older one. It printed no
token, and lacked the first restore's.

**Cause.** Whether a token was needed went by the folder's roles, which the first restore had changed.

**Fix.** A restore makes a token unless the backup lists this node, with this key, as a catalog node.

**Test.** `cases/tenants/hang-second-restore-locks-admin-out.py`.

**Cost.** A restore on a catalog node that joined after the backup also makes an admin credential.
