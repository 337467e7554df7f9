package transport

func delayNextAck(uintptr) {}

func limitRetransmissionDelay(uintptr) {}
