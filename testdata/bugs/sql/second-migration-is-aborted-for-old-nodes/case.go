// Command bookingnode is one node of the service "booking". Release 2 raises SchemaVersion and has two migrations.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const downloadDuration = 25 * time.Second

func createTable(ctx context.Context, tx *callkernel.Tx) error {
	_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS rates (cents)")
	return err
}

// fillTable waits for an outside system, and then inserts its data.
func fillTable(ctx context.Context, tx *callkernel.Tx) error {
	var rowCount int
	if err := tx.QueryRowContext(ctx, "SELECT count(*) FROM rates").Scan(&rowCount); err != nil || rowCount > 0 {
		return err
	}
	log.Print("download: started")
	select {
	case <-ctx.Done():
		log.Print("download: aborted")
		return ctx.Err()
	case <-time.After(downloadDuration):
	}
	log.Print("download: finished")
	_, err := tx.ExecContext(ctx, "INSERT INTO rates VALUES (1)")
	return err
}

func main() {
	name := flag.String("name", "", "the node's name in directory.yaml")
	httpAddress := flag.String("http", "", "address of the HTTP server")
	release := flag.Int("release", 1, "release of the service's code, 1 or 2")
	flag.Parse()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		log.Fatal(err)
	}
	node, err := callkernel.OpenNode(context.Background(), callkernel.NodeConfig{
		Name: *name, DataDirectory: "data/" + *name, Directory: directory, Insecure: true, Development: true, SchemaVersion: *release,
		Setup: func(ctx context.Context, k *callkernel.Kernel) error {
			if *release == 1 {
				return nil
			}
			if err := k.Migrate(ctx, createTable); err != nil {
				return err
			}
			return k.Migrate(ctx, fillTable)
		},
	})
	if err != nil {
		log.Fatal("OpenNode: ", err)
	}
	http.HandleFunc("/own/ready", func(writer http.ResponseWriter, _ *http.Request) {
		reply := map[string]int{}
		if node.CheckReady() == nil {
			reply["value"] = len(node.ListKernels())
		}
		json.NewEncoder(writer).Encode(reply)
	})
	log.Fatal(http.ListenAndServe(*httpAddress, nil))
}
