# A libvirt guest did not get its UUID

**Found by** a tester (a model) of clients and connectors.

**How it showed.** Under the packaged hooks, a guest read a new random UUID at each launch.

**Cause.** The start hook used neither `FLOCKSHIFT_UUID` nor `FLOCKSHIFT_GENERATION_ID`.

**Fix.** It passes the first as QEMU's `-smbios type=1,uuid=`, and the second as `<genid>`. `<uuid>` was rejected, since libvirt refuses two domains with one, and a clone has its snapshot's. A guest that booted with no generation id is given none when it moves live.

**Test.** `cases/guests/wrong-libvirt-guest-does-not-get-its-uuid.py`.

**Cost.** libvirt marks the domain of a VM with a `uuid` as `custom-argv`.
