# D12: a starting container deleted the proofs of the stopped ones

**Found by** the model tester `review`.

**Symptom.** Three containers shared one directory of `/dev/shm`. After all were killed, the first to start deleted the other two proofs.

**Cause.** A log counted as deleted if its path did not exist in the caller's mount namespace.

**Fix.** The proof stores the device and inode of the log's ancestors. It is deleted only if the nearest existing one is the same directory, on the log's device.

**Cost.** A proof of 0579392, or of a deleted volume, keeps its 4 KiB until the host reboots.

**Test.** `TestProofOfLogOnAnotherVolumeIsKept`.
