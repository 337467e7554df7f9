package main

import (
	"context"
	"net/url"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
)

// init gives each node its own directory file, and adds routes that reload it and start the admin API.
func init() {
	var directory *ck.Directory
	configureNode = func(config *ck.NodeConfig) {
		directory = loadDirectory(config.Name + ".yaml")
		config.Directory = directory
	}
	handleRoute("/reload", func(context.Context, url.Values, ck.CallID) (any, error) { return true, directory.Reload() })
	handleRoute("/start-admin", func(context.Context, url.Values, ck.CallID) (any, error) {
		_, err := admin.StartNode(node, admin.Options{AllowAnonymous: true})
		return true, err
	})
}
