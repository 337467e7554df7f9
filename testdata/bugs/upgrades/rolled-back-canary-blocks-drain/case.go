package main

import ck "github.com/gulmarfreight/callkernel"

// registerHandlers registers no hook and no timer in any release.
func registerHandlers(k *ck.Kernel) { Book.HandleTx(k, newEffectHandler("booked")) }
