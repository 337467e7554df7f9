package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const callerInstanceCount = 4

// node is the driver's handle of a node. One goroutine at a time may start or stop it.
type node struct {
	nodeOptions
	ip      string
	process *os.Process
	exited  chan struct{}
}

// layout describes the callee. An instanceCount of 0 selects one listed instance per node.
type layout struct{ nodeCount, instanceCount, replicaCount int }

// createNodes writes the directory and the certificates, and creates the nodes' network namespaces.
func (d *driver) createNodes() {
	callee := d.layout
	var directory strings.Builder
	fmt.Fprintf(&directory, "services:\n  - {name: %s, instances: %d, keyed: true}\n", callerService, callerInstanceCount)
	if callee.instanceCount > 0 {
		fmt.Fprintf(&directory, "  - {name: %s, instances: %d, keyed: true}\n", calleeService, callee.instanceCount)
	} else {
		fmt.Fprintf(&directory, "  - {name: %s, replicas: %d}\n", calleeService, callee.replicaCount)
	}
	directory.WriteString("instances:\n")
	addNode := func(service string, number int, shards string) {
		n := &node{nodeOptions: nodeOptions{Name: fmt.Sprint(service, "-", number), Service: service}}
		n.ip = addNamespace(n.Name, len(d.nodes)+1)
		d.nodes = append(d.nodes, n)
		fmt.Fprintf(&directory, "  - {name: %s, service: %s, address: '%s:%s', admin_address: '%[3]s:%[5]s'%[6]s}\n",
			n.Name, service, n.ip, peerPort, adminPort, shards)
	}
	for index := range 3 {
		addNode(callerService, index+1, "")
	}
	for index := range callee.nodeCount {
		shards, instance := "", fmt.Sprint(calleeService, "-", index+1)
		if callee.instanceCount == 0 {
			shards = fmt.Sprintf(", shards: %d-%d", 1024*index/callee.nodeCount, 1024*(index+1)/callee.nodeCount-1)
			d.record.Instances = append(d.record.Instances, instance)
		}
		addNode(calleeService, index+1, shards)
	}
	for index := range callee.instanceCount {
		d.record.Instances = append(d.record.Instances, fmt.Sprint(calleeService, ".", index))
	}
	requireNoError(os.WriteFile("directory.yaml", []byte(directory.String()), 0o600))
	for _, arguments := range []string{"init", "operator tester", "service " + callerService, "service " + calleeService} {
		d.requireCommand(strings.Fields("certs " + arguments)...)
	}
}

// startServices starts all nodes, and creates both services.
func (d *driver) startServices() {
	for _, n := range d.nodes {
		d.startNode(n)
	}
	d.requireCommand("init", "--all")
	d.waitForReplicas(callerService)
	d.waitForReplicas(calleeService)
	if os.Getenv("CALLKERNEL_ARCHIVE") != "" {
		d.waitForBaseCopies()
	}
}

func (d *driver) waitForBaseCopies() {
	for _, service := range []string{callerService, calleeService} {
		d.repeatCommand("restore", "-s", service, "--to", "initial-"+service)
	}
}

func (d *driver) listNodes(service string) (nodes []*node) {
	for _, n := range d.nodes {
		if n.Service == service {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (d *driver) startNode(n *node) {
	options := n.nodeOptions
	options.settings = d.settings
	argument, err := json.Marshal(options)
	requireNoError(err)
	log, err := os.OpenFile(filepath.Join(d.outputDirectory, n.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(err)
	defer log.Close()
	executable, err := os.Executable()
	requireNoError(err)
	command := exec.Command("ip", "netns", "exec", n.Name, executable, "-node", string(argument))
	command.Stdout, command.Stderr = log, log
	requireNoError(command.Start())
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	go func() {
		_ = command.Wait() // stopNodes reports an exit that it has not caused.
		close(exited)
	}()
}

// stopNodes sends signal to the nodes, and waits until they have exited.
func stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if err := n.process.Signal(signal); err != nil {
			panic(fmt.Errorf("%s has exited by itself: %w", n.Name, err))
		}
	}
	for _, n := range nodes {
		<-n.exited
	}
}

func removeDisk(n *node) { requireNoError(os.RemoveAll(filepath.Join("data", n.Name))) }

// waitForReplicas returns once each instance of service runs with all its copies.
func (d *driver) waitForReplicas(service string) {
	instanceCount, replicaCount := callerInstanceCount, 3
	if service == calleeService {
		instanceCount, replicaCount = len(d.record.Instances), d.layout.replicaCount
	}
	d.waitUntil("each instance of "+service+" has all its copies", func() bool {
		var rows []struct {
			Error   json.RawMessage
			Replica struct {
				Running bool
				Copies  int
			}
		}
		// The command prints nothing while no node answers.
		_ = json.Unmarshal([]byte(d.runCommand("status", "-s", service, "--timeout", "1s", "--json").Output), &rows)
		rowCount := 0
		for _, row := range rows {
			rowCount += countIf(row.Error == nil && row.Replica.Running && row.Replica.Copies == replicaCount)
		}
		return rowCount == instanceCount
	})
}

// restartInTurn shuts down and starts one node of service after another.
func (d *driver) restartInTurn(service string) {
	for _, n := range d.listNodes(service) {
		d.recordFault(faultShutdown, n.Name, func() {
			stopNodes(syscall.SIGTERM, n)
			d.startNode(n)
			time.Sleep(time.Second)
			d.waitForReplicas(service)
		})
	}
}

// runConcurrently returns once all tasks have returned.
func runConcurrently(tasks ...func()) {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(task)
	}
	group.Wait()
}
