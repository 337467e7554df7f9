// Command single_node HTTP_ADDRESS is the only node of the service "shop", with the handler of callkernelhttp.
// The case defines setUpInstance and routes.
package main

import (
	"context"
	"net/http"
	"os"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

func main() {
	node, err := ck.OpenNode(context.Background(), applyInitSetting(ck.NodeConfig{
		Name: "shop-1", DataDirectory: "data", Directory: newShopDirectory(), Insecure: true, Setup: setUpInstance,
	}))
	exitOnError(err)
	handler, err := callkernelhttp.NewHandler(node, callkernelhttp.Options{AllowAnonymous: true}, routes...)
	exitOnError(err)
	exitOnError(http.ListenAndServe(os.Args[1], handler))
}
