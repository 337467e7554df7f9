package transport

func delayNextAck(uintptr) {}

func limitRetransmissionDelay(uintptr) {}

func countRetransmissions(uintptr) int { return 0 }
