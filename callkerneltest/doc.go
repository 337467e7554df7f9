// Package callkerneltest runs your handlers on real kernels inside a deterministic simulator, from an
// ordinary Go test. Time, the network and the disks are virtual, so a call of 30 minutes takes
// milliseconds. Each seed selects other crashes, power losses, partitions, message faults and
// interleavings, and always the same ones.
//
//	func TestCharge(t *testing.T) {
//		callkerneltest.Run(t, callkerneltest.Options{Seeds: 200}, func(t testing.TB, sim *callkerneltest.Simulation) {
//			provider := &fakeProvider{sim: sim}
//			booking := sim.AddInstance("booking-1", "booking", nil)
//			sim.AddInstance("payments-1", "payments", func(ctx context.Context, k *callkernel.Kernel) error {
//				return payments.Register(ctx, k, provider)
//			})
//			sim.Start()
//			require.NoError(t, booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
//				return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
//					_, err := payments.Charge.Call(ctx, tx, request, callkernel.WithIdempotencyKey("order-1"))
//					return err
//				})
//			}))
//			sim.WaitUntilIdle()
//			require.Len(t, provider.charges, 1)
//		})
//	}
//
// [Simulation.AddInstance] adds a process that calls callkernel.Open. [Simulation.AddService] adds nodes that call
// callkernel.OpenNode, whose instances fail over, and whose clients can use Method.Submit.
//
// # Rules for simulated code
//
// The scenario, its clients and all handlers run one at a time, so they share variables without
// locks. In return they may wait only in the methods of callkernel and of this package:
//
//   - Replace an outside system by a fake in memory that calls [Simulation.SleepContext].
//   - Use [Simulation.Go], not the go statement, and no channel, time.Sleep or context.WithTimeout.
//     Code that blocks for 30 seconds of real time fails the test with its stack.
//   - A seed is reproducible only if the code takes its time from Run.Now or [Simulation.Now] and its
//     random numbers from [Simulation.Random], and does not depend on the iteration order of a map.
package callkerneltest
