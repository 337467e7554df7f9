# The only service of a directory starts on empty disks

**Found by** the model tester `remaining`. All nodes started without their volumes, and a key ran twice.

**No fix is possible** while a first start needs no command. The directory, the disks and every answer are the same as at a first start, and no other process has stored anything.
A service with a DNS name is protected, because it waits for `callkernel init`. Requiring that of listed services would break every documented first start of one.
