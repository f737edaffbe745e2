// Package console_test drives the web console in headless Chromium.
package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

const waitTimeout = time.Minute

var screenshotDirectory = flag.String("screenshots", "", "directory in which to save screenshots")

func TestMain(m *testing.M) {
	// Each test runs a browser, and most of them a cluster. The command line overrides this default.
	if err := flag.Set("test.parallel", "8"); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

type browser struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

type parameters = map[string]any

// openBrowser loads url. An uncaught exception or a policy violation fails the test.
func openBrowser(t *testing.T, url string) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	b := &browser{t: t, downloadDirectory: t.TempDir()}
	ctx, cancel := context.WithTimeout(context.Background(), 5*waitTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.Env("TZ=Europe/Berlin"), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-sync", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	})...)
	t.Cleanup(cancel)
	b.ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b.runActions(chromedp.EmulateViewport(1200, 900))
	messages, done := chromedp.Console(b.ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || strings.Contains(message.String(), "Content Security Policy") {
				t.Errorf("browser console: %s", message)
			}
		}
	}()
	t.Cleanup(func() { cancel(); <-done })
	b.callProtocol("Browser.setDownloadBehavior", parameters{"behavior": "allow", "downloadPath": b.downloadDirectory})
	b.callProtocol("Browser.grantPermissions", parameters{"permissions": []string{"clipboardReadWrite", "clipboardSanitizedWrite"}})
	b.callProtocol("Emulation.setFocusEmulationEnabled", parameters{"enabled": true})
	b.runActions(chromedp.Navigate(url))
	return b
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b *browser) callProtocol(method string, arguments parameters) {
	b.t.Helper()
	b.runActions(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		return target.Call(ctx, method, arguments, nil)
	}))
}

// evaluateScript returns the value of a JavaScript expression as a string.
func (b *browser) evaluateScript(format string, arguments ...any) string {
	b.t.Helper()
	expression := "Promise.resolve(" + fmt.Sprintf(format, arguments...) + ").then(String)"
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
	require.NoError(b.t, err)
	return result
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(collect *assert.CollectT) {
		assert.Contains(collect, b.evaluateScript("document.querySelector(%q)?.innerText", selector), expected)
	}, waitTimeout, 20*time.Millisecond)
}

// waitUntil waits for a JavaScript expression to be true.
func (b *browser) waitUntil(format string, arguments ...any) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(collect *assert.CollectT) {
		assert.Equal(collect, "true", b.evaluateScript(format, arguments...), b.readText("body"))
	}, waitTimeout, 20*time.Millisecond)
}

func (b *browser) requireElementCount(selector string, expected int) {
	b.t.Helper()
	require.Equal(b.t, fmt.Sprint(expected), b.evaluateScript("document.querySelectorAll(%q).length", selector), selector)
}

// aimScript returns the centre of the visible element of a selector. Until window.endClick is called, it
// suppresses the mouse events that reach another element. endClick reports whether the element was clicked.
const aimScript = `((selector) => {
	const element = document.querySelector(selector);
	if (!element?.checkVisibility()) return "";
	element.scrollIntoView({block: "nearest", inline: "nearest"});
	const controller = new AbortController();
	let isClicked = false;
	for (const type of ["pointerdown", "mousedown", "pointerup", "mouseup", "click"]) {
		addEventListener(type, (event) => {
			if (event.target.closest(selector)) return void (isClicked ||= type === "click");
			event.preventDefault();
			event.stopPropagation();
		}, {capture: true, signal: controller.signal});
	}
	window.endClick = () => (controller.abort(), isClicked);
	const box = element.getBoundingClientRect();
	return (box.x + box.width / 2) + " " + (box.y + box.height / 2);
})(%q)`

// clickElement repeats a click that misses: the page can move or disable the element after its coordinates were read.
func (b *browser) clickElement(selector string) {
	b.t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		var x, y float64
		if _, err := fmt.Sscan(b.evaluateScript(aimScript, selector), &x, &y); err != nil {
			continue
		}
		b.runActions(chromedp.MouseClickXY(x, y))
		if b.evaluateScript("endClick()") == "true" {
			return
		}
	}
	require.FailNow(b.t, "no click reached "+selector, b.evaluateScript("document.body.innerText"))
}

func (b *browser) readText(selector string) string {
	b.t.Helper()
	return b.evaluateScript("document.querySelector(%q).innerText", selector)
}

// typeText replaces the content of an input.
func (b *browser) typeText(selector, text string) {
	b.t.Helper()
	b.clickElement(selector)
	b.evaluateScript("document.querySelector(%q).select()", selector)
	b.runActions(chromedp.KeyEvent(text))
}

func (b *browser) signIn(token string) {
	b.t.Helper()
	b.typeText("#token", token+kb.Enter)
	b.runActions(chromedp.WaitVisible(chromedp.CSS("header")))
}

func (b *browser) saveScreenshots(name string) {
	if *screenshotDirectory == "" {
		return
	}
	for _, scheme := range []string{"dark", "light"} {
		b.callProtocol("Emulation.setEmulatedMedia", parameters{"features": []parameters{{"name": "prefers-color-scheme", "value": scheme}}})
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+"-"+scheme+".png"), image, 0o644))
	}
}
