// Command program opens payments-1, and prints one line for each of a View and an Update that succeeds.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func runTransactions(ctx context.Context, config callkernel.Config, startsFirst bool) error {
	k, err := callkernel.Open(ctx, config)
	if err != nil {
		return err
	}
	defer k.Shutdown(context.Background())
	err = k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS events (kind, name, value, time_ms)")
		return err
	})
	if err == nil && startsFirst {
		err = k.Start(ctx)
	}
	if err != nil {
		return err
	}
	var chargeCount int
	err = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT count(*) FROM events WHERE kind = 'charge'").Scan(&chargeCount)
	})
	if err == nil {
		fmt.Printf("View returned %d charges\n", chargeCount)
	}
	err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "INSERT INTO events (kind) VALUES ('import')")
		return err
	})
	if err == nil {
		fmt.Println("Update confirmed an import")
	}
	return err
}

func main() {
	path := flag.String("path", "", "path of the database")
	startsFirst := flag.Bool("start-first", false, "call Start before View and Update")
	flag.Parse()
	directory, err := callkernel.LoadDirectory("directory.yaml")
	if err != nil {
		log.Fatal(err)
	}
	const lock = "{version: 1, service: payments, instances: [{name: payments-1, shards: 0-1023}], schedule_owner: payments-1, id: 00000000000000ab}"
	services := []callkernel.Service{{Name: "payments", Replicas: 1}}
	if directory, err = callkernel.NewDirectoryWithServices(services, directory.ListInstances()...); err == nil {
		err = directory.SetLock([]byte(lock))
	}
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	config := callkernel.Config{Instance: "payments-1", Path: *path, Directory: directory, Insecure: true}
	log.Print("runTransactions: ", runTransactions(ctx, config, *startsFirst))
}
