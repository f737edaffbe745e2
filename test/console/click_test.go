package console_test

import (
	"testing"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestClickReachesAnElementThatMovesUnderThePointer(t *testing.T) {
	t.Parallel()
	b := openStubConsole(t, newStubResponse(adminapi.Fleet{}), "")
	b.evaluateScript(`addEventListener("pointerdown", () => document.body.style.paddingTop = "200px", {capture: true})`)
	b.clickElement("#sign-out")
	b.waitForText("h1", "Sign in")
}
