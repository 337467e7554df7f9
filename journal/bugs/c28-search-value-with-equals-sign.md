# C28: A search for a value with "=" found nothing

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** `ref=77` showed "None.", although the CLI found its calls.
- **Cause:** The page took such a text only for a label.
- **Fix:** It searches for both, and shows both listings.
- **Cost:** Two requests for such a search.
- **Test:** `TestSearchFindsValueThatLooksLikeALabel`.
