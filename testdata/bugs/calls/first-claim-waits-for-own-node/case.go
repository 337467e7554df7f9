// Command program runs a node of the service trucks. For each line of its input it submits a keyed call, and prints the result.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var reserve = callkernel.NewMethod[string, string]("trucks", "reserve")

func main() {
	name := flag.String("name", "", "name of the node")
	setupDuration := flag.Duration("setup-duration", 0, "duration of Setup")
	flag.Parse()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		log.Fatal(err)
	}
	node, err := callkernel.OpenNode(context.Background(), callkernel.NodeConfig{
		Name: *name, DataDirectory: *name, Directory: directory, Insecure: true, Development: true,
		Setup: func(_ context.Context, k *callkernel.Kernel) error {
			reserve.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) { return k.Instance().Name, nil })
			err := os.WriteFile(k.Instance().Name+"-on-"+*name, nil, 0o600)
			time.Sleep(*setupDuration)
			return err
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
		instance, err := reserve.SubmitAndWait(ctx, node, input.Text(), "", callkernel.WithRoutingKey(input.Text()))
		cancel()
		if err != nil {
			log.Print("SubmitAndWait: ", err)
			fmt.Println("the call has no result")
		} else {
			fmt.Println("the call ran on", instance)
		}
	}
}
