// Command bench measures the call of "testbed bench" on another system, for comparison.
// run-system.sh starts it twice: once as the callee and once as the caller.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"time"
)

const payloadSize = 256

type config struct {
	system, serverPIDs                              string
	calleePID                                       int
	postgresPort, serverPort, adminPort, calleePort int
	concurrency, callerConns, calleeConns, queues   int
	warmup, duration, fetchInterval, resultInterval time.Duration
}

// request is the input of every handler. The result is the request's ID.
type request struct {
	ID      int64  `json:"id"`
	Payload []byte `json:"payload"`
}

// caller is the client side of a system.
type caller interface {
	// executeCall submits one call and waits for its result.
	executeCall(ctx context.Context, req request) (int64, error)
	// countEffects returns the number of effects that the callee committed.
	countEffects(ctx context.Context) (int64, error)
}

type system struct {
	// startCallee returns once the callee accepts calls.
	startCallee  func(context.Context, config) error
	createCaller func(context.Context, config) (caller, error)
}

var systems = map[string]system{
	"restate": {startRestateCallee, createRestateCaller},
	"river":   {startRiverCallee, createRiverCaller},
	"dbos":    {startDBOSCallee, createDBOSCaller},
	"grpc":    {startGRPCCallee, createGRPCCaller},
}

func main() {
	var cfg config
	role := flag.String("role", "", "callee, caller, or ports to print free loopback ports")
	flag.StringVar(&cfg.system, "system", "", "system name")
	flag.StringVar(&cfg.serverPIDs, "server-pids", "", "space-separated IDs of the server and database processes")
	flag.IntVar(&cfg.calleePID, "callee-pid", 0, "ID of the callee process")
	flag.IntVar(&cfg.postgresPort, "postgres-port", 0, "PostgreSQL port")
	flag.IntVar(&cfg.serverPort, "server-port", 0, "Restate ingress port")
	flag.IntVar(&cfg.adminPort, "admin-port", 0, "Restate admin port")
	flag.IntVar(&cfg.calleePort, "callee-port", 0, "callee port (Restate, gRPC)")
	flag.IntVar(&cfg.concurrency, "concurrency", 1, "calls in flight")
	flag.IntVar(&cfg.callerConns, "caller-conns", 8, "caller's connection pool size")
	flag.IntVar(&cfg.calleeConns, "callee-conns", 8, "callee's connection pool size")
	flag.IntVar(&cfg.queues, "queues", 1, "number of queues (River, DBOS)")
	flag.DurationVar(&cfg.warmup, "warmup", 3*time.Second, "load time before the measurement")
	flag.DurationVar(&cfg.duration, "duration", 10*time.Second, "measurement time")
	flag.DurationVar(&cfg.fetchInterval, "fetch-interval", time.Millisecond, "queue poll interval (River, DBOS)")
	flag.DurationVar(&cfg.resultInterval, "result-interval", time.Millisecond, "result poll interval (River, DBOS)")
	flag.Parse()
	if err := runRole(context.Background(), *role, cfg); err != nil {
		log.Fatal(err)
	}
}

func runRole(ctx context.Context, role string, cfg config) error {
	if role == "ports" {
		return printFreePorts(5)
	}
	p, ok := systems[cfg.system]
	if !ok {
		return fmt.Errorf("unknown system %q", cfg.system)
	}
	time.AfterFunc(cfg.warmup+cfg.duration+time.Minute, func() { log.Fatalf("%s timed out", role) })
	switch role {
	case "callee":
		if err := p.startCallee(ctx, cfg); err != nil {
			return err
		}
		fmt.Println("callee ready")
		select {}
	case "caller":
		c, err := p.createCaller(ctx, cfg)
		if err != nil {
			return err
		}
		return runLoad(ctx, cfg, c, os.Stdout)
	}
	return fmt.Errorf("unknown role %q", role)
}

func printFreePorts(count int) error {
	for range count {
		listener, err := net.Listen("tcp", formatAddress(0))
		if err != nil {
			return err
		}
		defer listener.Close()
		fmt.Print(listener.Addr().(*net.TCPAddr).Port, " ")
	}
	fmt.Println()
	return nil
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func formatQueueName(index int) string { return fmt.Sprintf("calls_%d", index) }

func formatCallID(id int64) string { return fmt.Sprintf("call-%012d", id) }

// encodeMessage returns number as 8 bytes, followed by payload.
func encodeMessage(number int64, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(payload)), uint64(number)), payload...)
}

func decodeNumber(message []byte) int64 { return int64(binary.BigEndian.Uint64(message)) }
