package main

import (
	"bufio"
	"encoding/json"
	"io"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (d *deployment) startUI() string { return startUI(d.tb, append(slices.Clone(d.flags), "ui")...) }

// startUI runs "callkernel ui" until the test ends, and returns the address that it prints.
func startUI(tb testing.TB, args ...string) string {
	reader, writer := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer writer.Close()
		exitCode <- runCommand(tb.Context(), args, writer, tb.Output())
	}()
	tb.Cleanup(func() { assert.Zero(tb, <-exitCode) })
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(tb, err)
	return strings.TrimSpace(line)
}

func TestPageFindsAndCancelsBlockedCall(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	markup, _, _ := strings.Cut(markupText, "\x1b")
	id := kerneltest.Call(d.web, bookMethod, markup, callkernel.WithMetadata("note", markup))
	d.waitForOutput("onerror", "calls", "show", id.String(), "--json")
	d.isHookFailing.Store(true)
	d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "ok"), callkernel.StateDone)
	d.waitForOutput("OnResult", "hooks", "list")
	d.isHookFailing.Store(false)

	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("failing hooks: 1")
	assert.False(t, b.evaluateCondition(`location.href.includes("token")`))
	kerneltest.WaitUntil(t, "the latency plot has a line", func() bool {
		d.web.WaitForState(kerneltest.Call(d.web, bookMethod, "ok"), callkernel.StateDone)
		return b.evaluateCondition(`document.querySelector("svg[aria-label='Call latency'] path[d*=L]")`)
	})
	b.saveScreenshot("fleet")

	b.clickLabel("web-1")
	b.waitForText(markup)
	b.waitForCondition(`document.querySelector("svg path[d*=L]")`)
	b.saveScreenshot("instance")
	b.clickLabel("Retry now")
	b.clickLabel("Retry")
	b.waitForText("Hooks scheduled to run again: 1")
	b.clickLabel("Close")
	d.waitForOutput("3 healthy", "status")

	d.stopNode(d.payments)
	b.runActions(chromedp.SendKeys(chromedp.CSS("#search input"), " "+id.String()+"\n"))
	b.waitForText("payments-1 is unreachable")
	b.clickLabel("Show payloads")
	b.waitForText(markup)
	b.saveScreenshot("call")
	b.runActions(chromedp.EmulateViewport(390, 800))
	assert.True(t, b.evaluateCondition("document.documentElement.scrollWidth <= innerWidth"), "the page overflows a narrow window")
	b.saveScreenshot("call-narrow")

	b.clickLabel("Cancel call")
	b.clickLabel("Confirm cancel")
	b.waitForText("cancelled, but not known to be undone")
	d.web.WaitForState(id, callkernel.StateCancelled)
	b.openRoute("call=" + url.QueryEscape(markup))
	b.waitForText("is not 16 hexadecimal digits")
}

func TestPageShowsNoDataUntilTokenIsEntered(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	location, token, _ := strings.Cut(d.startUI(), "#token=")
	b.runActions(chromedp.Navigate(location))
	b.waitForText("Operator credentials")
	assert.False(t, b.evaluateCondition(`document.body.innerText.includes("web-1")`))
	b.runActions(chromedp.SendKeys(chromedp.CSS("#login input"), token+"\n"))
	b.waitForText("3 of 3 instances answer")
}

func TestCallLinkOpensInNewTab(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	id, address := d.startBlockedCharge("block"), d.startUI()
	b.runActions(chromedp.Navigate(address))
	b.waitForText("3 of 3 instances answer")
	ctx, closeTab := chromedp.NewContext(b.ctx)
	defer closeTab()
	location, _, _ := strings.Cut(address, "#")
	tab := browser{t, ctx}
	tab.runActions(chromedp.Navigate(location + "#call=" + id.String()))
	tab.waitForText("attempt 1 on payments-1 has not returned")
}

func TestPageFollowsDirectoryFile(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startDeployment(t)
	b.runActions(chromedp.Navigate(d.startUI()))
	b.waitForText("3 of 3 instances answer")
	added := callkernel.Instance{Name: "docks-1", Service: "docks", Address: kerneltest.ReserveAddress(t), AdminAddress: kerneltest.ReserveAddress(t)}
	content, err := json.Marshal(map[string]any{"instances": append(d.Directory.ListInstances(), added)})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.getPath("directory.json"), content, 0o600))
	b.waitForText("3 of 4 instances answer")
	require.NoError(t, os.WriteFile(d.getPath("directory.json"), []byte("instances: [{"), 0o600))
	b.waitForText("an earlier version of the directory")
	assert.True(t, b.hasText("docks-1"))
}

// TestDocumentedUICommandStarts sends no request, since the example's ports may belong to another program.
func TestDocumentedUICommandStarts(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	require.NoError(t, err)
	command := regexp.MustCompile(`(?m)^go run \./cmd/callkernel (ui .*freight-data.*)$`).FindSubmatch(manual)
	require.NotNil(t, command)
	example, err := os.ReadFile("../../examples/freight/directory.yaml")
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("freight-data", 0o700))
	require.NoError(t, os.WriteFile("freight-data/directory.yaml", example, 0o600))
	assert.Contains(t, startUI(t, strings.Fields(string(command[1]))...), "http://127.0.0.1:")
	assert.Regexp(t, "--directory.*--cert.*--insecure", captureCommand(t, "ui").stderr)
}

func TestPageOfAddressFollowsFailover(t *testing.T) {
	t.Parallel()
	b, d := startBrowser(t), startListedNodes(t)
	leader := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	id, err := chargeMethod.Submit(t.Context(), d.nodes[leader], "order", "ok")
	require.NoError(t, err)
	var locations []string
	for _, address := range d.adminAddresses {
		locations = append(locations, startUI(t, slices.Concat(d.flags[2:], []string{"--address", address, "ui"})...)+"&view=calls&state=all")
	}
	b.runActions(chromedp.Navigate(locations[(leader+1)%3]))
	b.waitForText("The records of these instances are missing")
	b.openRoute("")
	b.waitForText("The counts and plots lack 1 of 1 instances")
	assert.False(t, b.hasText("The node has not answered"))
	d.stopAtOnce(leader)
	successor := -1
	kerneltest.WaitUntil(t, "another node runs the instance", func() bool {
		successor = slices.IndexFunc(d.nodes, func(node *callkernel.Node) bool { return len(node.ListKernels()) > 0 })
		return successor >= 0
	})
	b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(locations[successor]))
	b.waitForText(id.String())
}
