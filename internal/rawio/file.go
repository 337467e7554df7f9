package rawio

// BlockBytes is the alignment of a DirectFile's writes. Smaller ones would share a physical sector on most disks, so that a
// power loss could damage data that is already synced.
const BlockBytes = 4096
