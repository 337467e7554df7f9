package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startTrustingBrowser starts a browser whose own certificate store trusts the deployment's authority. With clientStem,
// it also has that certificate, and presents it to origin.
func (d *nodeDeployment) startTrustingBrowser(t *testing.T, origin, clientStem string) browser {
	home := t.TempDir()
	store, profile := filepath.Join(home, ".pki", "nssdb"), filepath.Join(home, "profile")
	require.NoError(t, os.MkdirAll(store, 0o700))
	commands := [][]string{
		{"certutil", "-d", "sql:" + store, "-N", "--empty-password"},
		{"certutil", "-d", "sql:" + store, "-A", "-n", "authority", "-t", "C,,", "-i", d.getPath("ca.crt")},
	}
	if stem, bundle := d.getPath(clientStem), filepath.Join(home, "client.p12"); clientStem != "" {
		commands = append(commands,
			[]string{"openssl", "pkcs12", "-export", "-in", stem + ".crt", "-inkey", stem + ".key", "-out", bundle, "-passout", "pass:secret"},
			[]string{"pk12util", "-d", "sql:" + store, "-i", bundle, "-W", "secret"})
	}
	for _, command := range commands {
		if _, err := exec.LookPath(command[0]); err != nil {
			t.Skipf("needs %s on PATH", command[0])
		}
		output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	// A headless browser cannot ask which certificate to present.
	const preferences = `{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"%s,*": {"setting": {"filters": [{}]}}}}}}}`
	require.NoError(t, os.MkdirAll(filepath.Join(profile, "Default"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(profile, "Default", "Preferences"), fmt.Appendf(nil, preferences, origin), 0o600))
	return startBrowser(t, chromedp.Env("HOME="+home), chromedp.UserDataDir(profile))
}

func TestOwnHTTPSPageAdmitsTokenAndOperatorCertificate(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	origin := "https://" + d.adminAddresses[d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)]
	cancelCall := func(t *testing.T, b browser) {
		id, err := chargeMethod.Submit(t.Context(), d.nodes[0], t.Name(), "block")
		require.NoError(t, err)
		b.clickLabel("payments.0")
		b.clickLabel(id.String())
		b.clickLabel("Cancel call")
		b.clickLabel("Confirm cancel")
		b.waitForText("the call was stopped before its handler committed")
	}
	t.Run("token", func(t *testing.T) {
		b := d.startTrustingBrowser(t, origin, "")
		b.runActions(chromedp.Navigate(origin))
		b.waitForText("neither an operator certificate nor a valid token")
		assert.False(t, b.hasText("payments.0"))
		b.runActions(chromedp.SendKeys(chromedp.CSS("#login input"), testToken+"\n"))
		cancelCall(t, b)
	})
	t.Run("operator certificate", func(t *testing.T) {
		b := d.startTrustingBrowser(t, origin, "operators/ada")
		b.runActions(chromedp.Navigate(origin))
		cancelCall(t, b)
	})
	t.Run("service certificate", func(t *testing.T) {
		b := d.startTrustingBrowser(t, origin, "services/payments")
		b.runActions(chromedp.Navigate(origin))
		b.waitForText("which is not an operator")
	})
}
