package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// startUI runs "callkernel ui" until the test ends, and returns the address that it prints.
func (d *deployment) startUI() string {
	reader, writer := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer writer.Close()
		exitCode <- runCommand(d.tb.Context(), append(slices.Clone(d.flags), "ui"), writer, d.tb.Output())
	}()
	d.tb.Cleanup(func() { assert.Zero(d.tb, <-exitCode) })
	line, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(d.tb, err)
	return strings.TrimSpace(line)
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	t.Helper()
	executable, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on PATH, and no -short")
	}
	ctx, stopAllocator := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable), chromedp.WindowSize(1320, 800), chromedp.WSURLReadTimeout(kerneltest.Timeout),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(ctx)
	t.Cleanup(stopBrowser)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) evaluateCondition(expression string) bool {
	b.t.Helper()
	isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
	require.NoError(b.t, err)
	return isTrue
}

func (b browser) waitForCondition(expression string) {
	b.t.Helper()
	kerneltest.WaitUntil(b.t, expression, func() bool { return b.evaluateCondition(expression) })
}

func (b browser) waitForText(text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.body.innerText.includes(%q)", text))
	assert.False(b.t, b.evaluateCondition(`document.querySelector("main img, main b, #error *")`), "user text became an element")
}

func (b browser) clickLabel(label string) {
	b.t.Helper()
	b.waitForText(label)
	b.runActions(chromedp.Click(fmt.Sprintf(`//main//*[self::a or self::button][text()=%q]`, label)))
}

// saveScreenshot writes an image that "go test -artifacts" keeps.
func (b browser) saveScreenshot(name string) {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o600))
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

	require.True(t, b.evaluateCondition("window.confirm = () => true"))
	b.clickLabel("Cancel call")
	b.waitForText("cancelled, but not known to be undone")
	d.web.WaitForState(id, callkernel.StateCancelled)
	b.runActions(chromedp.SendKeys(chromedp.CSS("#search input"), markup+"\n"))
	b.waitForText(markup + `" is not 16 hexadecimal digits`)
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
