# The only service of a directory starts on empty disks

**Fixed** by [the lock](../only-init-creates.md). Every service now needs `init`, and no node creates an instance of its lock. The rest of this file describes b445def9.

**Found by** the model tester `remaining`. All nodes started without their volumes, and a key ran twice.

**No fix is possible** while a first start needs no command. The directory, the disks and every answer are the same as at a first start, and no other process has stored anything.
A service with a DNS name is protected, because it waits for `callkernel init`. Requiring that of listed services would break every documented first start of one.

A second reader looked for other evidence. Only the restart proof on tmpfs can outlast the volume. It ends with the reboot or the new container that usually precedes a missing mount,
and it also outlasts a data directory that was deleted on purpose, so it cannot separate the two histories either.

**Third reading.** The argument holds. [Waiting for every sibling](restored-instance-starts-last.md) does not help, since all are empty and all answer.
Refusing a missing `DataDirectory` would pass the script only: the mount point of a missing volume is an empty directory, as at a first start.
