package base

import "time"

// ForceElectionWait bounds how long a node waits for a leader before it forces an instance.
const ForceElectionWait = 5 * time.Second
