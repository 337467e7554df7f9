package main

import (
	"context"
	"fmt"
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

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, options ...chromedp.ExecAllocatorOption) browser {
	t.Helper()
	executable, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs chromium on PATH, and no -short")
	}
	ctx, stopAllocator := chromedp.NewExecAllocator(t.Context(), append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options),
		chromedp.ExecPath(executable), chromedp.WindowSize(1320, 800), chromedp.WSURLReadTimeout(kerneltest.Timeout),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.*"))...)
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
	defer func() {
		if b.t.Failed() {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Log(text)
		}
	}()
	kerneltest.WaitUntil(b.t, expression, func() bool { return b.evaluateCondition(expression) })
}

func (b browser) waitForText(text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.body.innerText.includes(%q)", text))
	assert.False(b.t, b.evaluateCondition(`document.querySelector(":is(main, dialog, #login) :is(img, b)")`), "user text became an element")
}

func (b browser) hasText(text string) bool {
	b.t.Helper()
	return b.evaluateCondition(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

// formatLabelQuery returns an expression for the first link or button with a text, in the open dialog if there is one.
func formatLabelQuery(label string) string {
	return fmt.Sprintf(`[...(document.querySelector("dialog[open]") ?? document.querySelector("main")).querySelectorAll("a, button")]
		.find((element) => element.innerText.startsWith(%q))`, label)
}

// clickLabel finds and clicks in one step, since a refresh can move the element.
func (b browser) clickLabel(label string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("((element) => (element?.click(), element))(%s)", formatLabelQuery(label)))
}

func (b browser) openRoute(route string) {
	b.t.Helper()
	b.evaluateCondition(fmt.Sprintf("location.hash = %q", route))
}

func (b browser) waitForCallIDs(expected ...callkernel.CallID) {
	b.t.Helper()
	var texts []string
	for _, id := range expected {
		texts = append(texts, id.String())
	}
	b.waitForCondition(fmt.Sprintf(`[...document.querySelectorAll("td:first-child a.id")].map((link) => link.innerText).join() === %q`,
		strings.Join(texts, ",")))
}

// saveScreenshot writes an image that "go test -artifacts" keeps.
func (b browser) saveScreenshot(name string) {
	b.t.Helper()
	b.saveImage(name, chromedp.FullScreenshot(100))
}

// saveWindowScreenshot is saveScreenshot for the visible part of the page.
func (b browser) saveWindowScreenshot(name string) {
	b.t.Helper()
	b.saveImage(name, chromedp.CaptureScreenshot())
}

func (b browser) saveImage(name string, capture chromedp.Action[[]byte]) {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, capture)
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o600))
}
