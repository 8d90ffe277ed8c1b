// Keeps the address and the browser's history in step with the page. The address names one owner, problem, finding, service or section,
// so that it can be shared. Each history entry also holds the open findings, the selected service and the scroll position.
/* exported NavigationState */

const SCROLL_SAVE_DELAY_MS = 200;

class NavigationState {
  constructor() {
    /** Each view has getState(), restoreState(state), and revealAnchor(anchor), which returns whether it has the anchor. */
    this.viewsByName = new Map();
    /** If set, the address names it whatever else is open. */
    this.fixedAnchor = null;
  }

  addView(name, view) {
    this.viewsByName.set(name, view);
  }

  /** Shows what the address or the history entry names. Call it once the page is in the document. */
  startListening() {
    history.scrollRestoration = 'manual';
    let timer;
    addEventListener('scroll', () => {
      clearTimeout(timer);
      timer = setTimeout(() => this.saveState(), SCROLL_SAVE_DELAY_MS);
    });
    addEventListener('popstate', () => this.restoreState());
    addEventListener('click', event => this.followLink(event));
    this.restoreState();
  }

  getAnchor() {
    return new URLSearchParams(`anchor=${location.hash.slice(1)}`).get('anchor');
  }

  /** Stores the page's state in the current history entry. An empty `anchor` removes the address's fragment. */
  saveState(anchor = this.getAnchor()) {
    const views = Object.fromEntries([...this.viewsByName].map(([name, view]) => [name, view.getState()]));
    const fragment = encodeURIComponent(this.fixedAnchor ?? anchor);
    // A dashboard's address may hold credentials, which replaceState requires and location.href omits.
    const url = document.URL.split('#')[0] + (fragment === '' ? '' : `#${fragment}`);
    history.replaceState({views, scrollY}, '', url);
  }

  restoreState() {
    const {state} = history;
    if (state === null) {
      this.revealAnchor(this.getAnchor());
      return;
    }
    this.viewsByName.forEach((view, name) => name in state.views && view.restoreState(state.views[name]));
    scrollTo(0, state.scrollY);
  }

  followLink(event) {
    const link = event.target.closest('a[href^="#"]');
    if (link === null || event.ctrlKey || event.metaKey || event.shiftKey) {
      return;
    }
    event.preventDefault();
    this.openAnchor(link.hash);
  }

  /** Adds a history entry for `fragment`, which starts with `#`. */
  openAnchor(fragment) {
    this.saveState();
    history.pushState(null, '', fragment);
    this.revealAnchor(this.getAnchor());
  }

  revealAnchor(anchor) {
    if (anchor === '') {
      this.viewsByName.get('owner').restoreState(null);
    } else if (![...this.viewsByName.values()].some(view => view.revealAnchor(anchor))) {
      const section = document.getElementById(anchor);
      section?.scrollIntoView();
      section?.querySelector('h2')?.focus({preventScroll: true});
    }
    this.saveState();
  }
}
