package transport

func delayNextAck(uintptr) {}
