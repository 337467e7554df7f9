// Command scripted is one process of the service "front", "booking" or "payments", whose handlers execute the steps in their request.
// The file "outage-NAME" simulates an outage of the external dependency NAME.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

// Request is the request of every method. Only the long handler "flow" executes Steps.
type Request struct {
	Token      string `json:"token"`
	Dependency string `json:"dependency,omitempty"`
	RoutingKey string `json:"routing_key,omitempty"`
	Padding    string `json:"padding,omitempty"`
	Steps      []Step `json:"steps,omitempty"`
	// Calls are made with Method.Call in the transaction of the effect.
	Calls []Step `json:"calls,omitempty"`
}

// Step is one step of "flow". If it returns an error and Fallback is not empty, the handler continues with Fallback.
type Step struct {
	Kind       string  `json:"kind"`
	Name       string  `json:"name"`
	Method     string  `json:"method,omitempty"`
	Request    Request `json:"request"`
	DurationMs int     `json:"duration_ms,omitempty"`
	IsDetached bool    `json:"is_detached,omitempty"`
	Fallback   []Step  `json:"fallback,omitempty"`
	Cases      []Step  `json:"cases,omitempty"`
	Branch     []Step  `json:"branch,omitempty"`
}

type command struct {
	Operation      string            `json:"operation"`
	Instance       string            `json:"instance"`
	Method         string            `json:"method"`
	Requests       []Request         `json:"requests"`
	IdempotencyKey string            `json:"idempotency_key"`
	OrderingKey    string            `json:"ordering_key"`
	Labels         map[string]string `json:"labels"`
	DelayMs        int               `json:"delay_ms"`
	DeadlineMs     int               `json:"deadline_ms"`
	TimeoutMs      int               `json:"timeout_ms"`
	CallID         string            `json:"call_id"`
	Statement      string            `json:"statement"`
	// OmitsRoutingKey lets the calls go to an instance without shards.
	OmitsRoutingKey bool `json:"omits_routing_key"`
}

const schema = `CREATE TABLE IF NOT EXISTS effects (token, method, call_id); CREATE TABLE IF NOT EXISTS requests (token, call_id);
	CREATE TABLE IF NOT EXISTS results (token, state, call_id)`

var (
	nodeName      = flag.String("name", "", "node name")
	serviceName   = flag.String("service", "", "service name")
	hostAddress   = flag.String("host", "", "IP address")
	usesOpen      = flag.Bool("open", false, "use Open instead of OpenNode")
	directoryPath = flag.String("directory", "directory.json", "path of the directory file")
	retention     = flag.Duration("retention", 0, "Config.Retention")
	keyRetention  = flag.Duration("key-retention", 0, "NodeConfig.IdempotencyKeyRetention")
	// keepsOldFormats is ignored by the releases that lack the setting.
	keepsOldFormats = flag.Bool("keep-old-formats", false, "Config.KeepOldFormats")

	methods     = map[string]*ck.Method[Request, string]{}
	timer       = ck.NewTimer[Request]("reminder")
	listKernels func() []*ck.Kernel

	// A case can replace these in an init function.
	registerHandlers = registerDefaultHandlers
	executeOtherStep func(ctx context.Context, run *ck.Run, step Step, received *[]string) error
	// declaresResultHooks lists all methods in NodeConfig.ResultHooks.
	declaresResultHooks = true
)

func init() { executeOtherStep = executeSignalStep }

// checkDependency returns the content of the outage file as a permanent error. The content "retry" gives a retried error.
func checkDependency(name string) error {
	message, err := os.ReadFile("outage-" + name)
	if name == "" || err != nil {
		return nil
	}
	if string(message) == "retry" {
		return fmt.Errorf("dependency %s is unavailable", name)
	}
	return ck.Permanent(errors.New(string(message)))
}

func insertEffect(ctx context.Context, tx *ck.Tx, method string, request Request) (string, error) {
	if err := checkDependency(request.Dependency); err != nil {
		return "", err
	}
	for _, call := range request.Calls {
		if _, err := methods[call.Method].Call(ctx, tx, call.Request, buildRoutingOption(call.Request)); err != nil {
			return "", err
		}
	}
	info, _ := ck.GetCallInfo(ctx)
	_, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?, ?)", request.Token, method, info.CallID.String())
	return request.Token, err
}

func buildRoutingOption(request Request) ck.CallOption {
	if request.RoutingKey != "" {
		return ck.WithRoutingKey(request.RoutingKey)
	}
	return ck.WithRoutingKey(request.Token)
}

func callChild(ctx context.Context, run *ck.Run, step Step) (*ck.Child[string], error) {
	options := []ck.CallOption{buildRoutingOption(step.Request)}
	if step.DurationMs > 0 {
		options = append(options, ck.WithTimeout(convertMilliseconds(step.DurationMs)))
	}
	if step.IsDetached {
		options = append(options, ck.WithDetached())
	}
	return methods[step.Method].CallChild(ctx, run, step.Name, step.Request, options...)
}

func executeSteps(ctx context.Context, run *ck.Run, steps []Step, received *[]string) error {
	for _, step := range steps {
		var err error
		switch step.Kind {
		case "child":
			var child *ck.Child[string]
			if child, err = callChild(ctx, run, step); err == nil && !step.IsDetached {
				_, err = child.Wait(ctx)
			}
		case "sleep":
			err = run.Sleep(ctx, step.Name, convertMilliseconds(step.DurationMs))
		case "do":
			_, err = ck.Do(ctx, run, step.Name, func(context.Context) (Request, error) {
				if err := checkDependency(step.Request.Dependency); err != nil {
					return Request{}, err
				}
				file, err := os.OpenFile("external-effects", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
				if err != nil {
					return Request{}, err
				}
				defer file.Close()
				_, err = fmt.Fprintln(file, step.Request.Token, run.IdempotencyKey())
				return step.Request, err
			})
		default:
			err = executeOtherStep(ctx, run, step, received)
		}
		if err != nil && len(step.Fallback) > 0 && ctx.Err() == nil {
			err = executeSteps(ctx, run, step.Fallback, received)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func registerDefaultHandlers(k *ck.Kernel) {
	for _, name := range []string{"charge", "hold", "refund"} {
		methods[*serviceName+"."+name].HandleTx(k, func(ctx context.Context, tx *ck.Tx, request Request) (string, error) {
			return insertEffect(ctx, tx, name, request)
		})
	}
	methods[*serviceName+".flow"].Handle(k, func(ctx context.Context, run *ck.Run, request Request) (ck.CommitFunc[string], error) {
		var received []string
		if err := executeSteps(ctx, run, request.Steps, &received); err != nil {
			return nil, err
		}
		return func(ctx context.Context, tx *ck.Tx) (string, error) {
			for _, token := range received {
				if _, err := insertEffect(ctx, tx, "signal", Request{Token: token}); err != nil {
					return "", err
				}
			}
			return insertEffect(ctx, tx, "flow", request)
		}, nil
	})
	// Only "payments.hold" has a compensation.
	methods["payments.hold"].OnCompensate(k, func(ctx context.Context, tx *ck.Tx, child ck.Result[Request, string]) error {
		request := Request{Token: child.Request.Token, RoutingKey: child.Request.RoutingKey, Dependency: "refund"}
		_, err := methods["payments.refund"].Call(ctx, tx, request, buildRoutingOption(request))
		return err
	})
	for _, method := range methods {
		method.OnResult(k, func(ctx context.Context, tx *ck.Tx, result ck.Result[Request, string]) error {
			_, err := tx.ExecContext(ctx, "INSERT INTO results VALUES (?, ?, ?)", result.Request.Token, result.State.String(), result.CallID.String())
			return err
		})
	}
	timer.OnFire(k, func(ctx context.Context, tx *ck.Tx, _ ck.TimerID, request Request) error {
		_, err := insertEffect(ctx, tx, "timer", request)
		return err
	})
}

func setUpKernel(ctx context.Context, k *ck.Kernel) error {
	registerHandlers(k)
	return k.Update(ctx, func(ctx context.Context, tx *ck.Tx) error {
		_, err := tx.ExecContext(ctx, schema)
		return err
	})
}

func buildCallOptions(c command, request Request) []ck.CallOption {
	options := buildLabelOptions(c.Labels)
	if !c.OmitsRoutingKey {
		options = append(options, buildRoutingOption(request))
	}
	if c.DelayMs > 0 {
		options = append(options, ck.WithDelay(convertMilliseconds(c.DelayMs)))
	}
	if c.DeadlineMs > 0 {
		options = append(options, ck.WithTimeout(convertMilliseconds(c.DeadlineMs)))
	}
	if c.OrderingKey != "" {
		options = append(options, ck.WithOrderingKey(c.OrderingKey))
	}
	return options
}

func executeTransaction(ctx context.Context, tx *ck.Tx, c command, id ck.CallID) (any, error) {
	ids := []string{}
	switch c.Operation {
	case "execute":
		_, err := tx.ExecContext(ctx, c.Statement)
		return true, err
	case "cancel":
		_, err := tx.Cancel(ctx, id)
		return true, err
	case "signal":
		return true, sendSignal(ctx, tx, id, c)
	case "timer":
		for _, request := range c.Requests {
			if _, err := timer.Set(ctx, tx, convertMilliseconds(c.DelayMs), request); err != nil {
				return nil, err
			}
		}
	case "call":
		for _, request := range c.Requests {
			options := buildCallOptions(c, request)
			if c.IdempotencyKey != "" {
				options = append(options, ck.WithIdempotencyKey(c.IdempotencyKey+request.Token))
			}
			id, err := methods[c.Method].Call(ctx, tx, request, options...)
			if err != nil {
				return nil, err
			}
			if _, err := tx.ExecContext(ctx, "INSERT INTO requests VALUES (?, ?)", request.Token, id.String()); err != nil {
				return nil, err
			}
			ids = append(ids, id.String())
		}
	}
	return ids, nil
}

func convertStatus(status ck.Status, err error) (any, error) {
	return map[string]any{"state": status.State.String(), "revision": status.Revision, "error": fmt.Sprint(status.Err)}, err
}

func executeCommand(ctx context.Context, c command) (value any, err error) {
	id, _ := ck.ParseCallID(c.CallID)
	var kernel *ck.Kernel
	names := []string{}
	for _, k := range listKernels() {
		if names = append(names, k.Config().Instance); k.Config().Instance == c.Instance {
			kernel = k
		}
	}
	switch {
	case c.Operation == "list":
		return names, nil
	case c.Instance == "":
		return executeNodeCommand(ctx, c, id)
	case kernel == nil:
		return nil, errors.New("the instance does not run on this node")
	case c.Operation == "status":
		return convertStatus(kernel.GetStatus(ctx, id))
	case c.Operation == "select":
		err = kernel.View(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			value, err = queryRows(ctx, tx, c.Statement)
			return err
		})
	default:
		err = kernel.Update(ctx, func(ctx context.Context, tx *ck.Tx) (err error) {
			value, err = executeTransaction(ctx, tx, c, id)
			return err
		})
	}
	return value, err
}

func serveCommand(request *http.Request, c command) any {
	ctx, cancel := context.WithTimeout(request.Context(), convertMilliseconds(c.TimeoutMs))
	defer cancel()
	return buildReply(executeCommand(ctx, c))
}

func openKernel(ctx context.Context, directory *ck.Directory) process {
	exitOnError(os.MkdirAll(*nodeName, 0o700))
	config := ck.Config{Instance: *nodeName, Path: *nodeName + "/" + *nodeName + ".db", Directory: directory, Insecure: true, Retention: *retention}
	setOptionalField(&config, "KeepOldFormats", *keepsOldFormats)
	k, err := ck.Open(ctx, config)
	exitOnError(err)
	_, err = admin.Start(k, admin.Options{AllowAnonymous: true})
	exitOnError(err)
	if err := setUpKernel(ctx, k); !errors.Is(err, ck.ErrFenced) {
		exitOnError(err)
	}
	exitOnError(k.Start(ctx))
	listKernels = func() []*ck.Kernel { return []*ck.Kernel{k} }
	return k
}

func main() {
	flag.Parse()
	for _, service := range []string{"front", "booking", "payments"} {
		for _, name := range []string{"charge", "hold", "refund", "flow"} {
			methods[service+"."+name] = ck.NewMethod[Request, string](service, name)
		}
	}
	ctx, directory := newTerminationContext(), loadDirectory(*directoryPath)
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	go func() {
		for range reloadSignals {
			log.Print("Directory.Reload returned ", directory.Reload())
		}
	}()
	openProcess := openNode
	if *usesOpen {
		openProcess = openKernel
	}
	running := openProcess(ctx, directory)
	startServer(*hostAddress+":7200", newCommandHandler(serveCommand))
	waitForTermination(ctx, running)
	exitOnError(shutDownWithin(30*time.Second, running.Shutdown))
}
