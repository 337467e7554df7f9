package record

// DecidingCancel is the only cancel number that is sent: if the first request does not stop a
// call, no later one can.
const DecidingCancel = 1
